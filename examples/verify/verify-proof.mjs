// Checks a unit's proof with nothing but Node.js 18 or newer, and prints the rows that it proves as CSV.
// It is written from docs/reference/archive-format.md, and shares no code with Tidewell.
//
//   node verify-proof.mjs PROOF.json CHECKPOINT.txt
//
// CHECKPOINT.txt is the checkpoint that you kept. The proof must have been made against that very one.
// @ts-check
import { createHash, createPublicKey, verify } from "node:crypto";
import { readFileSync } from "node:fs";

const STATES_DOUBT = 8;
const AS_LAST_HEARD = 16;
/** The marks of each command's record, or 0 if the proof shows none. @type {Map<string, number>} */
const marksOf = new Map();
/** The commands whose time may be wrong. That is the pool's word, which no hash covers. @type {Set<string>} */
const timeInDoubt = new Set();

/** @typedef {{link: string, segment_path: string[], unit_path: string[], salt: string, owner: string,
 *             commands: number[][], late: number[][], seed?: string, counters?: number[][],
 *             time_in_doubt?: number[][]}} Leaf */

/** @type {(holds: boolean, problem: string) => void} */
function check(holds, problem) {
  if (!holds) {
    console.error(`FAILED: ${problem}`);
    process.exit(1);
  }
}

/** @type {(...parts: Buffer[]) => Buffer} */
const sha256 = (...parts) => createHash("sha256").update(Buffer.concat(parts)).digest();

/** @type {(text: string) => Record<string, string>} */
const fields = (text) => Object.fromEntries(text.trim().split(/\r?\n/).map((line) => line.split(" ")));

/** Big-endian, in two's complement. @type {(bytes: number, value: number | bigint) => Buffer} */
function integer(bytes, value) {
  check(BigInt.asIntN(8 * bytes, BigInt(value)) === BigInt(value), `${value} does not fit its field`);
  return Buffer.from(BigInt.asUintN(8 * bytes, BigInt(value)).toString(16).padStart(2 * bytes, "0"), "hex");
}

/** @type {(text: string) => Buffer} */
const counted = (text) => Buffer.concat([integer(4, Buffer.byteLength(text)), Buffer.from(text)]);

/** A stamp, and then the row's other values in these widths. @type {(row: number[], widths: number[]) => Buffer} */
function packed([epoch, revision, ...values], widths) {
  check([epoch, revision, ...values].every(Number.isSafeInteger), "a row has a cell that is no whole number");
  check(values.length === widths.length && revision >= 0 && revision < 65536, "a row has the wrong shape");
  const stamp = integer(8, (BigInt(epoch) << 16n) + BigInt(revision));
  return Buffer.concat([stamp, ...values.map((value, i) => integer(widths[i], value))]);
}

/** @type {(leaf: Buffer, path: string[]) => string} */
function root(leaf, path) {
  let hash = leaf;
  for (const step of path) {
    const sibling = Buffer.from(step.slice(1), "hex");
    hash = step[0] === "L" ? sha256(Buffer.of(1), sibling, hash) : sha256(Buffer.of(1), hash, sibling);
  }
  return hash.toString("hex");
}

/** Line ends may have changed on the way. @type {(text: string, name: string) => Record<string, string>} */
function signedFields(text, name) {
  const [signed, signature] = text.trim().replace(/\r\n?/g, "\n").split(/(?<=\n)signature /);
  const read = fields(signed);
  check(/^tidewell-checkpoint 1\n.*\nkey MCowBQYDK2VwAyEA[\w+/]{43}=\n$/s.test(signed), `${name} is not a checkpoint`);
  const key = createPublicKey({ key: Buffer.from(read.key, "base64"), format: "der", type: "spki" });
  check(verify(null, Buffer.from(signed), key, Buffer.from(signature, "base64")), `${name} is altered`);
  return read;
}

check(process.argv.length === 4, "usage: node verify-proof.mjs PROOF.json CHECKPOINT.txt");
/** @type {{format: string, checkpoint: string, unit: string, leaves: Leaf[]}} */
const proof = JSON.parse(readFileSync(process.argv[2], "utf8"));
check(proof.format === "tidewell-proof 1", "this is not a proof in format 1");

const checkpoint = signedFields(readFileSync(process.argv[3], "utf8"), process.argv[3]);
const claimed = signedFields(proof.checkpoint, "the proof's checkpoint");
check(claimed.pool === checkpoint.pool, `the proof is of pool ${claimed.pool}, and your checkpoint of ${checkpoint.pool}`);
check(
  claimed.segments === checkpoint.segments,
  `the proof is against ${claimed.segments} segments, so your checkpoint of ${checkpoint.segments} does not vouch for it. ` +
    `Ask for one that is made with your file as --checkpoint, or with --as-of ${checkpoint.segments}`,
);
check(claimed.tree === checkpoint.tree, "the pool signed two histories");

/** @type {Map<string, (number | string)[]>} */
const rows = new Map();
for (const leaf of proof.leaves) {
  const link = fields(leaf.link);
  const segment = sha256(Buffer.of(0), sha256(Buffer.from(leaf.link)));
  check(root(segment, leaf.segment_path) === checkpoint.tree, `segment ${link.number} is not in the checkpoint`);
  check(/^[0-9a-f]{64}$/.test(leaf.salt), "a salt has the wrong shape");
  if (leaf.counters?.length) {
    check(/^[0-9a-f]{64}$/.test(leaf.seed ?? ""), "a seed has the wrong shape");
    const counters = Buffer.concat(leaf.counters.map((row) => packed(row, Array(row[2] & STATES_DOUBT ? 7 : 6).fill(4))));
    const salt = sha256(Buffer.from(leaf.seed ?? "", "hex"), counters).toString("hex");
    check(salt === leaf.salt, `the counters are not those of segment ${link.number}`);
  }
  const unit = sha256(
    Buffer.of(0),
    Buffer.from(leaf.salt, "hex"),
    counted(proof.unit),
    counted(leaf.owner),
    integer(4, leaf.commands.length),
    Buffer.concat(leaf.commands.map((row) => packed(row, [8, 4, 4, 1, 4, 4]))),
    Buffer.concat(leaf.late.map((row) => packed(row, [1, 4, 4]))),
  );
  check(root(unit, leaf.unit_path) === link.units, `the rows are not those of segment ${link.number}`);

  for (const key of leaf.time_in_doubt ?? []) timeInDoubt.add(key.join());
  const counters = [...(leaf.counters ?? [])];
  /** Counters are in the order of their records. @param {string} key */
  const takeMarks = (key) => (counters[0]?.slice(0, 2).join() === key ? counters.shift()?.[2] ?? 0 : 0);
  for (const [epoch, revision, proposed, setpoint, , report, ...record] of leaf.commands) {
    const key = `${epoch},${revision}`;
    rows.set(key, [epoch, revision, proposed, setpoint, ...(report ? record : ["", ""])]);
    if (report) marksOf.set(key, takeMarks(key));
  }
  for (const [epoch, revision, , ...record] of leaf.late) {
    const key = `${epoch},${revision}`;
    const row = rows.get(key);
    const marks = takeMarks(key);
    if (!row) continue;
    const before = marksOf.get(key);
    // Counters can be cut from a proof, and only they say which of two records counts.
    check(before !== 0 || row.slice(4).join() === record.join(), `command ${key} has two records, and no counters`);
    if (row[4] === "" || ((before ?? 0) & AS_LAST_HEARD && record[1] >= Number(row[5]))) {
      row.splice(4, 2, ...record);
      marksOf.set(key, marks);
    }
  }
}

console.log("epoch,revision,proposed_us,setpoint_w,delivered_w,in_force_ms,time_in_doubt");
for (const [key, row] of rows) console.log([...row, timeInDoubt.has(key)].join(","));
const unitName = JSON.stringify(proof.unit);
console.error(`ok: ${rows.size} commands of ${unitName}, under pool ${checkpoint.pool}'s first ${checkpoint.segments} segments`);
