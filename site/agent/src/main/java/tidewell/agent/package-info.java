/** The state machine on site, small enough for a maker to embed. */
package tidewell.agent;
