/** What a follower keeps in place of a planner, and how a successor makes one of it. */
package tidewell.dispatch.understudy;
