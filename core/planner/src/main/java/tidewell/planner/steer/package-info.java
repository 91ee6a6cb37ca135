/** Decides where the pool's power should go over the next seconds, and how far each tier moves now. */
package tidewell.planner.steer;
