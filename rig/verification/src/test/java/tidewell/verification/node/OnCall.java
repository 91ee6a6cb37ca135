package tidewell.verification.node;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/** Reads each node's status, and gives the word that it asks for whenever that word is true. */
record OnCall(Town town, Faults faults) {
    private static final Pattern ADVICE = Pattern.compile("`tidewell (vouch \\d+(?: --gone (\\d+))?)`");

    void doAChore(Person person) {
        for (int node : town.nodes.ids()) {
            if (town.nodes.find(node).isPresent() && !town.nodes.isWhole(node)) {
                person.getJson(node, "/v1/status")
                        .ifPresent(status -> status.path("findings").forEach(finding -> follow(person, node, finding)));
            }
        }
    }

    /** Only while a node is lost for good, since no other disk may then lose anything. */
    private void follow(Person person, int node, JsonNode finding) {
        Matcher advice = ADVICE.matcher(finding.path("action").asString());
        List<Integer> lost = faults.lostForGood();
        if (advice.find()
                && !lost.isEmpty()
                && !finding.path("problem").asString().contains("damage")
                && (advice.group(2) == null || lost.contains(Integer.valueOf(advice.group(2))))) {
            town.count(
                    person.askNode(node, advice.group(1) + (advice.group(2) == null ? "" : " --yes"))
                                    .done()
                            ? "vouches"
                            : "vouches that failed");
        }
    }
}
