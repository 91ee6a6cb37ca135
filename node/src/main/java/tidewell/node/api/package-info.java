/** The operator's HTTP routes: targets and notices. */
package tidewell.node.api;
