/** What whoever is on call reads: status, findings and metrics. */
package tidewell.node.oncall;
