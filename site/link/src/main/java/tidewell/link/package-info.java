/** What the shipped agents share beyond the protocol: links to nodes, a clock and a log. */
package tidewell.link;
