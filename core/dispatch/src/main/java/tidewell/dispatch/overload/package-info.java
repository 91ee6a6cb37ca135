/** Decides how often replicas tick, and which work a node sheds when it is short of processor time. */
package tidewell.dispatch.overload;
