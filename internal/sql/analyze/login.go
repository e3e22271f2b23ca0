package analyze

import (
	"regexp"
	"strings"

	"cleave/internal/sql/catalog"
)

// A login trigger fires for each pooled connection too, and only a superuser could open one without it.

// LoginTriggersSQL lists the application's login triggers in the first store: a name and a function's OID.
const LoginTriggersSQL = `SELECT evtname, evtfoid FROM pg_catalog.pg_event_trigger
	WHERE evtevent OPERATOR(pg_catalog.=) 'login' AND evtenabled OPERATOR(pg_catalog.=) ANY ('{O,A}') AND evtname OPERATOR(pg_catalog.<>) ALL ('{!cleave_login,~cleave_login,cleave_readers}')`

// Pooled is a setting that only a router's pooled connections are started with.
const Pooled = "cleave.pooled"

// SparePooled is the advice for a trigger that CountsPooledLogins.
const SparePooled = "Begin its function with: IF current_setting('" + Pooled + "', true) = 'on' THEN RETURN; END IF;"

var quotedWrite = regexp.MustCompile(`(?i)\b(insert|update|delete|merge|nextval|notify|pg_notify)\b`)

// CountsPooledLogins says whether the function of that OID, as a login trigger, would leave a trace of each pooled connection.
func (c *Cache) CountsPooledLogins(function uint32, path []string) bool {
	for _, f := range c.catalog.AllFunctions() {
		if f.OID == function && !strings.Contains(f.Source, Pooled) {
			return leavesTrace(c.Routine(f, path), f)
		}
	}
	return false
}

func leavesTrace(p *Plan, f *catalog.Function) bool {
	return len(p.Writes) > 0 || p.Notifies || p.State.Nextval || (p.Opaque || p.Unknown) && quotedWrite.MatchString(f.Source)
}
