/** A pool's status and figures, for the people who watch it. */
package tidewell.dispatch.status;
