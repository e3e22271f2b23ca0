package routine

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"cleave/internal/pg/literal"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/unsupported"
	"cleave/internal/pg/wire"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// SECURITY DEFINER and SET clauses become SET LOCAL on the client's own connections, before the function and again after it. So a store
// refuses the owner's role to any client that could not have taken it by itself.

// settable matches the settings that any role may change, that take effect at once, and that no value's text depends on.
var settable = regexp.MustCompile(`(?i)^(search_path|timezone|row_security|client_min_messages|lock_timeout|work_mem|jit|plan_cache_mode|enable_\w+|\w+_cost|\w+_collapse_limit|\w+\..+)$`)

// byName matches the types whose text depends on the search_path.
var byName = regexp.MustCompile(`(^|[."])reg(class|type|proc|procedure|oper|operator|config|dictionary|collation)"?(\[\])?$`)

func (c *Copy) screenSettings(cache *analyze.Cache) error {
	if c.function.Definer != "" {
		if does := cache.Routine(c.function, c.path).State; does.AsksRole || does.ComputesRead {
			return errors.New("has SECURITY DEFINER, and it or a policy, default or trigger may ask current_setting for its caller's role")
		}
	}
	for _, name := range c.function.Sets {
		if !settable.MatchString(name) || strings.HasPrefix(name, "plpgsql.") || strings.HasPrefix(name, "cleave.") {
			return fmt.Errorf("has a SET clause for %s", name)
		}
	}
	values := slices.Concat(c.inputs, c.outputs)
	for i := 0; c.trigger.Table != nil && i < len(c.trigger.Table.Columns); i++ {
		values = append(values, column{sqlType: c.trigger.Table.Columns[i].Type})
	}
	for _, v := range values {
		if (hasSettings(c.function) || c.trigger.Table != nil && c.trigger.Before) && v.name != "tg_relid" && byName.MatchString(v.sqlType) {
			return fmt.Errorf("is given or returns a value of type %s, whose text depends on the search_path", v.sqlType)
		}
	}
	return nil
}

// Settings are those of a session that Unsuited minds.
var Settings = []string{"client_encoding", "datestyle", "extra_float_digits", "array_nulls", "plpgsql.extra_errors"}

var unsuited = regexp.MustCompile(`(?i)^(datestyle=.*(sql|postgres|german).*|extra_float_digits=(0|-\d+)|array_nulls=(of+|f\w*|no?|0)|plpgsql.extra_errors=.*(all|too_many_rows).*)$`)

var utf8 = regexp.MustCompile(`(?i)^(utf\W?8|unicode)$`)

// Unsuited says why a router runs no code under one of those, if so. A store has the last word, in cleave.require_exact_text.
func Unsuited(name, value string) error {
	if unsuited.MatchString(name+"="+value) || name == "client_encoding" && !utf8.MatchString(value) {
		return fmt.Errorf("%s is %s", name, value)
	}
	return nil
}

// MayTake is the privilege on a role that SET ROLE needs, as SQL.
const MayTake = `CASE WHEN current_setting('server_version_num')::int < 160000 THEN 'MEMBER' ELSE 'SET' END`

// Stranger returns the obstacle for a login that lacks that on a function's owner.
func Stranger(f *catalog.Function, login string) error {
	return fmt.Errorf("function %s.%s has SECURITY DEFINER, and login %s cannot SET ROLE to its owner", f.Schema, f.Name, login)
}

func hasSettings(f *catalog.Function) bool { return f.Definer != "" || f.Sets != nil }

// pathIn returns the search_path that a function is likely to have. Its session has the last word.
func pathIn(f *catalog.Function, callers []string) []string {
	if f.Path == nil {
		return callers
	}
	return f.Path
}

// under does work with a function's copy, under its role and settings.
func under(s Session, c *analyze.Cache, f *catalog.Function, trigger analyze.Trigger, work func(*Copy) error) error {
	names, values := f.Sets, f.Values
	if role, _ := s.Standing(); f.Definer != "" && f.Definer != role {
		names, values = append([]string{"role"}, names...), append([]string{f.Definer}, values...)
	}
	before, err := current(s, names)
	if err != nil {
		return err
	}
	if err := set(s, names, values); sqlstate.Of(err) == sqlstate.InsufficientPrivilege {
		return unsupported.StoredCode.Errorf("function %s uses several stores, so its caller's login must be able to SET ROLE to its owner, and to change its settings", f.Name)
	} else if err != nil {
		return err
	}
	_, path := s.Standing()
	copied, err := copyOf(c, f, trigger, path)
	if err != nil {
		return errCannotSpan(err)
	}
	if err := work(copied); err != nil {
		return err // the rollback that follows restores them
	}
	return set(s, names, before)
}

func errCannotSpan(obstacle error) error {
	return unsupported.StoredCode.Errorf("a router cannot run code across stores: %v", obstacle)
}

func current(s Session, names []string) (values []string, _ error) {
	if names == nil {
		return nil, nil
	}
	var list []string
	for _, name := range names {
		list = append(list, "pg_catalog.current_setting("+literal.Text(name)+", true)")
	}
	a, err := s.Call(wire.Query{SQL: "SELECT " + strings.Join(list, ", ")})
	if err != nil {
		return nil, err
	}
	for _, value := range a.Rows[0] {
		values = append(values, string(value))
	}
	return values, nil
}

func set(s Session, names, values []string) error {
	for i, name := range names {
		if _, err := s.Call(wire.Query{SQL: "SELECT pg_catalog.set_config(" + literal.Text(name) + ", " + literal.Text(values[i]) + ", true)"}); err != nil {
			return err
		}
	}
	return nil
}
