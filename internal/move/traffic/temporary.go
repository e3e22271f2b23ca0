package traffic

import (
	"hash/maphash"
	"slices"
	"strconv"
	"strings"

	"cleave/internal/pg/wire"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// A temporary relation is in no router's catalog, so no plan shows what a statement on it uses. Its store knows, however it was made.

// TemporaryUsesQuery follows a statement that may have made or changed one.
var TemporaryUsesQuery = wire.Query{SQL: `SELECT * FROM cleave.temporary_uses()`}

// TemporaryUses has the OIDs of the parts of a session's temporary relations, each with that of something which it depends on.
type TemporaryUses map[[2]string]bool

// Definitions counts a statement after which temporary relations use permanent ones that they did not before. It returns all that they use now.
func (r *Recorder) Definitions(application string, s analyze.Statement, before TemporaryUses, answer wire.Result, in *catalog.Catalog, plans *analyze.Cache) TemporaryUses {
	now := TemporaryUses{}
	var used []*catalog.Relation
	for _, row := range answer.Rows {
		use := [2]string{string(row[0]), string(row[1])}
		if now[use] = true; before[use] {
			continue
		}
		oid, _ := strconv.ParseUint(use[1], 10, 32)
		if string(row[2]) == "t" {
			all := in.AllFunctions()
			if i := slices.IndexFunc(all, func(f *catalog.Function) bool { return f.OID == uint32(oid) }); i >= 0 {
				plan := plans.Routine(all[i], s.Path)
				used = slices.Concat(used, plan.Reads, plan.Writes, plan.Sequences)
			}
		} else if rel := in.Relation(uint32(oid)); rel != nil {
			used = append(used, rel.Root)
		}
	}
	if reads := names(used); len(reads) > 0 {
		r.count(key{application: application, plan: s.Plan, digest: maphash.String(r.seed, "defines "+strings.Join(reads, ","))}, func() Pattern {
			return Pattern{Shape: shapeOf(s.Plan), Reads: reads, Defines: true}
		})
	}
	return now
}
