package catalog

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// The lock modes that a stored query records for each table that it names.
const (
	accessShareLock = 1
	rowShareLock    = 2
)

var (
	readsTime  = regexp.MustCompile(`:funcid (1299|2647) |SQLVALUEFUNCTION :op [0-8] `)
	roundsTime = regexp.MustCompile(`SQLVALUEFUNCTION :op [2468] `)
	// A result column that is a bare tableoid.
	givesTableOID = regexp.MustCompile(`TARGETENTRY :expr \{VAR :varno \d+ :varattno -6 [^{}]*\} [^{}]*:resjunk false`)
	// A query in a rule's list of actions, and not a subquery.
	actionSelects = regexp.MustCompile(`(\(|\} )\{QUERY :commandType 1 `)
	// Columns 10 to 12 of pg_class, in a set whose members are offset by 7.
	classStatistics = regexp.MustCompile(`:relid 1259 [^{}]*:selectedCols \(b[ \d]* 1[789]\b`)
)

// keepOwnClock marks an expression that cleave.share_time leaves alone.
func (d *Dependencies) keepOwnClock() {
	if d.Fixed = true; d.Clock != NoClock {
		d.Clock = OwnClock
	}
}

// depend adds what a pg_node_tree refers to. Unlike pg_depend, the tree also names built-in functions and tells
// reads from writes.
func (l linker) depend(d *Dependencies, p part) {
	var field string
	var relation *Relation
	for word := range strings.FieldsSeq(p.Tree) {
		switch field {
		case ":relid":
			relation = l.byOID[number(word)]
		case ":rellockmode":
			switch number(word) {
			case accessShareLock:
				add(&d.Reads, relation)
			case rowShareLock:
				add(&d.Locks, relation)
			default:
				add(&d.Writes, relation)
			}
		case ":funcid", ":opfuncid", ":aggfnoid", ":winfnoid":
			add(&d.Functions, l.functionByOID[number(word)])
		}
		field = word
	}
	l.noteSettings(p.Tree, readsSetting)
	d.ClassStatistics = d.ClassStatistics || classStatistics.MatchString(p.Tree)
	d.TableOID = d.TableOID || givesTableOID.MatchString(p.Tree)
	if readsTime.MatchString(p.Tree) {
		d.Clock = max(d.Clock, SharedClock)
	}
	for _, oid := range p.Sequences {
		add(&d.Sequences, l.byOID[oid])
	}
}

// number returns 0, which is no OID, for a name that only looks like a field.
func number(word string) uint32 {
	n, _ := strconv.ParseUint(strings.TrimRight(word, ")}"), 10, 32)
	return uint32(n)
}

func add[T any](set *[]*T, item *T) {
	if item != nil && !slices.Contains(*set, item) {
		*set = append(*set, item)
	}
}
