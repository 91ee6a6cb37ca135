/** The inputs that a follower keeps in place of a planner, and how a successor replays them to make one. */
package tidewell.dispatch.replay;
