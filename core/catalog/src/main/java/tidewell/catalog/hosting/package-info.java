/** Has this node run the replicas that the directory gives it, and holds back what it must not do alone. */
package tidewell.catalog.hosting;
