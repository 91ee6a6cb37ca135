/** A maker's web API: the file that describes it, and the requests that are made of it. */
package tidewell.gateway.api;
