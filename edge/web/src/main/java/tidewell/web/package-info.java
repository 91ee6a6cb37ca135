/** The HTTP server and client of a node. */
package tidewell.web;
