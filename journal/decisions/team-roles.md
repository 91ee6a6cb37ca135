# Roles for a team

A trial as a team found that Prometheus's identity could take a whole backup and read owners' statements, and that stopping a pool needed one that could also change owners. Nothing here was measured.

| option | against |
| --- | --- |
| Rights that each cluster configures | One more file that must agree on every node, and every site would get the first draft wrong |
| Take rights from `viewer` | It is released, and its holders' backups would stop |
| **Fixed roles, and one table of rights in `Access`** | A person with two jobs needs two certificates, or `admin` |

Four roles were asked for. `backup` is a fifth: a timer must tell the cluster that it has run, a viewer may change nothing, and an admin's key should not lie on a backup machine.

Checks that lay inside handlers moved to their routes, so that one test can hold each route against each role. It sends a key that no route takes, which is refused after the right is checked and before anything is done.
Its table is written apart from `Access`, so a new route fails until someone has decided who may use it.

`oncall` cannot suspend a unit, since that is a table which could also change an owner. It can stop the pool. `finance` can fetch whole segments, since statements are made from them.

## Stopping all pools

| option | against |
| --- | --- |
| One route that stops them all | The node would do what the command does, and its answer would wait for the slowest pool |
| A switch in the catalog | A stop would need the catalog's majority |
| **The command gives each pool its order, 48 at a time** | It is not one moment, and it can fail in part. It names those pools |

`resume --all` at first seemed to mean all pools. That would restart one that was stopped for a fire an hour before, so it resumes only those whose reason `stop --all` wrote.
