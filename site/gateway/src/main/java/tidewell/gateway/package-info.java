/** One process that is the agent of all the batteries behind a maker's web API. */
package tidewell.gateway;
