package shape

import (
	"context"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"cleave/internal/pg/literal"
	"cleave/internal/pg/wire"
)

// A name does not tell what runs. The application may have its own operator, cast or type of that name, and most casts are not written at all.
// So a store parses each statement and each rehearsal, under the client's login and settings, and sends the tree that it would plan. That has
// the defaults in it, and the OID of all that it uses. Nothing is deferred unless every part of both trees is on a list.

// Resolved is what such a tree shows.
type Resolved struct {
	Results []uint32 // the types of its columns, by the first store's OIDs

	Listed bool // it runs no code but PostgreSQL's, or immutable code in C, and makes no time of a text
	OfRows bool // the same, but that it may use rows of named types
	Bare   bool // it means the same of values that have lost their domains and collations, with only pg_catalog on the search_path
	Fixed  bool // and under any settings
}

// listedNodes has the names of all supported versions of PostgreSQL.
var listedNodes = strings.Fields(`QUERY RANGETBLENTRY RTE RTEPERMISSIONINFO RANGETBLREF RANGETBLFUNCTION ALIAS FROMEXPR JOINEXPR TARGETENTRY
	SETOPERATIONSTMT SORTGROUPCLAUSE ONCONFLICTEXPR INFERENCEELEM SUBLINK AGGREF WITHCHECKOPTION
	VAR CONST PARAM FUNCEXPR NAMEDARGEXPR OPEXPR SCALARARRAYOPEXPR DISTINCTEXPR NULLIFEXPR BOOLEXPR NULLTEST BOOLEANTEST
	CASE CASEEXPR WHEN CASEWHEN CASETESTEXPR COALESCE COALESCEEXPR MINMAX MINMAXEXPR ARRAY ARRAYEXPR ROW ROWEXPR COLLATE COLLATEEXPR
	RELABELTYPE COERCEVIAIO ARRAYCOERCEEXPR COERCETODOMAIN SQLVALUEFUNCTION NEXTVALUEEXPR`)

// fixedConstants are the built-in types whose constants are read alike under all the settings that a deferring session may have.
var fixedConstants = append([]uint32{pgtype.NumericOID, pgtype.Float4OID, pgtype.Float8OID, pgtype.BoolOID, pgtype.TextOID, varcharOID, bpcharOID, pgtype.UUIDOID,
	pgtype.TextArrayOID, pgtype.VarcharArrayOID, pgtype.Int2ArrayOID, pgtype.Int4ArrayOID, pgtype.Int8ArrayOID}, integers...)

const defaultCollation = 100

// A name in a tree has a backslash before each of its spaces and braces, so none can pass for a field or hide one.
var (
	nodeNames      = regexp.MustCompile(`\{([A-Z]+)[ }]`)
	usedFunctions  = regexp.MustCompile(`:(?:funcid|opfuncid|aggfnoid) (\d+)`)
	usedOperators  = regexp.MustCompile(`:(?:opno|eqop|sortop) (\d+)`)
	madeTypes      = regexp.MustCompile(`:(?:consttype|paramtype|resulttype|row_typeid) (\d+)`)
	parsedTypes    = regexp.MustCompile(`:resulttype (\d+) :resultcollid \d+ :coerceformat `)
	constantTypes  = regexp.MustCompile(`:consttype (\d+) [^{}]*:constisnull false`)
	castDomains    = regexp.MustCompile(`:resulttype (\d+) :resulttypmod \S+ :resultcollid \d+ :coercionformat [^2]`) // and not just assigned
	usedCollations = regexp.MustCompile(`:(?:opcollid|minmaxcollid|useOr) \w+ :inputcollid (\d+)`)
)

// Resolve takes a statement's trees as PostgreSQL prints them, and a connection to the store that has made them.
func Resolve(ctx context.Context, conn wire.Execer, trees string) (r Resolved, _ error) {
	trees = strings.Join(strings.Fields(trees), " ")
	oids := func(pattern *regexp.Regexp, wanted func(uint32) bool) (found []string) {
		for _, m := range pattern.FindAllStringSubmatch(trees, -1) {
			if oid, _ := strconv.ParseUint(m[1], 10, 32); oid != 0 && wanted(uint32(oid)) && !slices.Contains(found, m[1]) {
				found = append(found, m[1])
			}
		}
		return found
	}
	all, added := func(uint32) bool { return true }, func(oid uint32) bool { return oid >= firstUserOID }
	operators, parsed := oids(usedOperators, added), oids(parsedTypes, all)
	results, err := conn.Exec(ctx, wire.Text(`SELECT j.*, (cleave.judge_resolved($1, $2, cleave.without_rows($3), $4, $5)).listed FROM cleave.judge_resolved($1, $2, $3, $4, $5) j`,
		literal.Array(oids(usedFunctions, all)), literal.Array(operators), literal.Array(oids(madeTypes, added)), literal.Array(parsed), literal.Array(volatile)))
	if err != nil {
		return r, err
	}
	nodes := nodeNames.FindAllStringSubmatch(trees, -1)
	r.OfRows = string(results[0].Rows[0][2]) == "t" && nodes != nil && !slices.ContainsFunc(nodes, func(m []string) bool { return !slices.Contains(listedNodes, m[1]) })
	r.Listed = r.OfRows && string(results[0].Rows[0][0]) == "t"
	r.Bare = r.Listed && operators == nil && oids(castDomains, all) == nil && oids(usedCollations, func(oid uint32) bool { return oid != defaultCollation }) == nil
	r.Fixed = r.Bare && string(results[0].Rows[0][1]) == "t" && parsed == nil &&
		oids(constantTypes, func(oid uint32) bool { return !added(oid) && !slices.Contains(fixedConstants, oid) }) == nil
	return r, nil
}

// resolve comes once a rehearsal is written. It returns what the store makes of the statement, and of that.
func (w *writer) resolve(source Source) (statement, rehearsal Resolved) {
	return w.describe(source, w.SQL, w.query.oids[:w.own]), w.describe(source, w.query.SQL, w.query.oids)
}

func (w *writer) describe(source Source, sql string, oids []uint32) (r Resolved) {
	if w.err == nil {
		r, w.err = source.Describe(sql, oids)
		w.block(!r.Listed && (w.Kind != Insert || !r.OfRows), ErrUnlisted) // an insert's values are evaluated only by its rehearsal
	}
	return r
}
