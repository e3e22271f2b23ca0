package analyze

import "cleave/internal/sql/catalog"

// isReference says whether every store has the table's rows. That is so of PostGIS's list of coordinate systems, which its
// functions read in whichever store they run.
func (a *analysis) isReference(r *catalog.Relation) bool {
	if r.Name != "spatial_ref_sys" {
		return false
	}
	beside := a.catalog.Functions(nil, r.Schema, "postgis_version")
	return len(beside) > 0 && beside[0].Extension == "postgis"
}
