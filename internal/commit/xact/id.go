package xact

import (
	"fmt"
	"hash/fnv"
	"strconv"
	"strings"

	"cleave/internal/pg/literal"
	"cleave/internal/store"
)

// ID names a cross-store transaction.
type ID struct {
	Decider       string
	DecisionEpoch int64 // the decider's, when the commit began
	Serial        int64 // unique in the cluster, and the key of the advisory lock that each prepared participant holds
	// Prepared names the prepared stores, separated by commas. It goes into the decision, which a store that is down
	// then keeps from being dropped only if it has a participant. A GID leaves it out.
	Prepared string
}

func (id ID) String() string { return fmt.Sprintf("%s/%d/%x", id.Decider, id.DecisionEpoch, id.Serial) }

// MayBeForgotten says whether a decider in this state, which is a running lease's, may have dropped the decision. It keeps those of
// twice as many decision epochs.
func (id ID) MayBeForgotten(decider *store.State) bool {
	return decider.DecisionEpoch-id.DecisionEpoch > 30
}

// Serials lie far above the advisory lock keys that applications commonly use.
const firstSerial = 1 << 62

// IsSerial says whether an advisory lock's key may be a transaction's serial.
func IsSerial(key int64) bool { return key >= firstSerial }

// Mask is a set of tables, in which some tables share a bit.
type Mask uint64

// MaskOf returns the mask of the named tables.
func MaskOf(tables []string) Mask {
	var m Mask
	for _, t := range tables {
		if t == store.AllTables {
			return ^Mask(0)
		}
		m |= 1 << (hash(t) >> 16 % 64)
	}
	return m
}

// Origin stands for one run of a router.
type Origin uint32

// OriginOf returns the origin of the router that holds its leases under that ID.
func OriginOf(routerID string) Origin { return Origin(hash(routerID)) }

func hash(s string) uint32 {
	h := fnv.New32a()
	_, _ = h.Write([]byte(s))
	return h.Sum32()
}

// GID is the name under which one participant is prepared. It is all that recovery and barriers know of the participant.
type GID struct {
	ID
	Origin Origin
	Wrote  Mask
	Store  int // its index, which keeps the names apart when two stores are databases of one server
}

// gidPrefix ends with the format's version.
const gidPrefix = "cleave:1:"

func (g GID) String() string {
	b := append(make([]byte, 0, 96), gidPrefix...)
	for _, n := range [...]uint64{uint64(g.DecisionEpoch), uint64(g.Serial), uint64(g.Origin), uint64(g.Wrote), uint64(g.Store)} {
		b = append(strconv.AppendUint(b, n, 16), ':')
	}
	return string(append(b, g.Decider...))
}

func (g GID) literal() string { return literal.Text(g.String()) }

// ParseGID reports false for a name that this version of cleave did not make.
func ParseGID(name string) (GID, bool) {
	rest, ok := strings.CutPrefix(name, gidPrefix)
	var n [5]uint64
	for i := 0; ok && i < len(n); i++ {
		var field string
		var err error
		field, rest, ok = strings.Cut(rest, ":")
		n[i], err = strconv.ParseUint(field, 16, 64)
		ok = ok && err == nil
	}
	if !ok {
		return GID{}, false
	}
	return GID{ID{Decider: rest, DecisionEpoch: int64(n[0]), Serial: int64(n[1])}, Origin(n[2]), Mask(n[3]), int(n[4])}, true
}

// IDs returns the transactions that the participants belong to.
func IDs(participants []GID) []ID {
	ids := make([]ID, len(participants))
	for i, p := range participants {
		ids[i] = p.ID
	}
	return ids
}
