package tidewell.catalog.hosting;

import java.util.List;

/**
 * What a node holds back since it must not act alone, for a person.
 *
 * @param logs the pools and shards that it concerns, if it is not the whole node
 */
public record WaitForPerson(String problem, String action, List<String> logs) {}
