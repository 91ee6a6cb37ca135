package tidewell.verification.node;

import java.util.List;
import tools.jackson.databind.JsonNode;

/** Reads each node's status, and gives the word that it asks for whenever that word is true. */
record OnCall(Town town, Faults faults) {
    void doAChore(Person person) {
        for (int node : town.nodes.ids()) {
            if (!faults.lostForGood().isEmpty() && town.nodes.find(node).isPresent()) {
                person.getJson(node, "/v1/status")
                        .ifPresent(status -> status.path("findings").forEach(finding -> follow(person, node, finding)));
            }
        }
    }

    /** Only while a node is lost for good, since no other disk may then lose anything. */
    private void follow(Person person, int node, JsonNode finding) {
        List<Integer> lost = faults.lostForGood();
        if (lost.isEmpty() || finding.path("problem").asString().contains("damage")) {
            return;
        }
        String action = finding.path("action").asString();
        if (action.contains("`tidewell vouch` for each")) {
            town.nodes.ids().forEach(each -> vouch(person, each, ""));
        } else if (action.contains("`tidewell vouch " + node + "`")) {
            vouch(person, node, "");
        } else if (action.contains("`tidewell vouch " + node + " --damaged`")) {
            // It is a founder that has never stored an entry.
            vouch(person, node, " --yes --damaged");
        } else if (action.contains("`tidewell vouch " + node + " --gone " + lost.getFirst() + "`")) {
            vouch(person, node, " --yes --gone " + lost.getFirst());
        }
    }

    private void vouch(Person person, int node, String options) {
        if (!faults.lostForGood().isEmpty()) {
            town.count(person.askNode(node, "vouch " + node + options).done() ? "vouches" : "vouches that failed");
        }
    }
}
