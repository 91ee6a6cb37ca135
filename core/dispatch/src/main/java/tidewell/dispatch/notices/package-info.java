/**
 * What one node tells the operator of one pool, and the timer that speaks when the coordinator does not. Nothing here
 * needs the pool's log, planner or thread, so it goes on while those are held up.
 */
package tidewell.dispatch.notices;
