"""Awkward values of each type that PostgreSQL and the usual extensions have, as SQL."""
EXTENSIONS = "amcheck citext cube hstore intarray isn ltree seg postgis postgis_raster".split()
OWN_TYPES = """CREATE TYPE mood AS ENUM ('sad', 'a "b", c'); CREATE TYPE pair AS (at timestamptz, f float8); CREATE TYPE floats AS RANGE (subtype = float8);
    CREATE TYPE rule AS (n int, path jsonpath); CREATE TYPE page AS (body xml); CREATE DOMAIN short AS varchar(3) CHECK (VALUE <> 'x');
    CREATE COLLATION any_case (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
    CREATE COLLATION by_number (provider = icu, locale = 'und-u-kn')"""

THIRD = "0.33333333333333331"
TEXTS = ["", "NULL", "\\N", "a\tb\n\\.\n'\"{é☃} "]
LITERALS = {
    "bool": ["t", "f"], "int2": ["-32768"], "int4": ["-2147483648"], "int8": ["9223372036854775807"], "money": ["-92233720368547758.08"],
    "float4": ["-0", "NaN", "1.17549435e-38"], "float8": [THIRD, "-Infinity", "5e-324", "-0"], "numeric": ["1.10", "NaN", "Infinity", "1e200"],
    "text": TEXTS, "varchar": TEXTS, "bpchar": ["a  "], "char": ["x", "", "é"], "name": TEXTS, "refcursor": TEXTS, "bytea": ["\\x00ff5c", ""],
    "date": ["2020-02-03", "0044-03-15 BC", "infinity"], "time": ["24:00"], "timetz": ["01:02:03.456+05:45:07"], "timestamp": ["2020-02-03 04:05:06.000007"],
    "timestamptz": ["1800-02-03 04:05:06+01", "-infinity"], "interval": ["-1 year +2 days -00:00:03.4", "24:00"], "uuid": ["0" * 31 + "1"],
    "inet": ["10.0.0.1", "::ffff:1.2.3.4/100"], "cidr": ["10/8"], "macaddr": ["08:00:2b:01:02:03"], "macaddr8": ["08:00:2b:01:02:03:04:05"],
    "bit": ["1"], "varbit": ["", "10"], "json": ['{"b": 1,  "b": 2}', "null"], "jsonb": ['{"a": 1.10}', "null"], "jsonpath": ["strict $.a[*] ? (@ > 1.0)", "1 - (2 - $.a)"],
    "xml": ['<?xml version="1.0"?>\n\n<a/>', "a <b/> c"], "tsvector": ["a:1A 'b''c'"], "tsquery": ["a & (b & c)", "!(a <2> b:*)"],
    "point": [f"({THIRD},1e-300)"], "line": [f"{{{THIRD},2,3}}"], "lseg": [f"[({THIRD},2),(3,4)]"], "box": [f"({THIRD},2),(3,-0)"], "path": ["[(1,2)]", f"(({THIRD},2),(3,4))"],
    "polygon": [f"((0,0),(1,{THIRD}),(1,0))"], "circle": [f"<(1,2),{THIRD}>"], "oid": ["4294967295"], "tid": ["(1,2)"], "xid": ["7"], "xid8": ["7"], "cid": ["1"],
    "pg_lsn": ["1/2"], "pg_snapshot": ["1:5:2"], "txid_snapshot": ["1:5:2"], "aclitem": ["pg_monitor=r/pg_monitor"], "int2vector": ["1 2"], "oidvector": ["1 2"],
    "regclass": ["pg_class"], "regcollation": ["any_case"], "regconfig": ["english"], "regdictionary": ["simple"], "regnamespace": ["public"], "regoper": ["||/"],
    "regoperator": ["+(int4,int4)"], "regproc": ["pi"], "regprocedure": ["abs(int4)"], "regrole": ["pg_monitor"], "regtype": ["mood"],
    "int4range": ["empty", "[1,)"], "int8range": ["(,5]"], "numrange": ["[1.0,2.00]"], "daterange": ["[2020-01-02,infinity]"], "tsrange": ["[2020-01-02,2020-03-04)"],
    "tstzrange": ["[2020-01-02,2020-03-04)"], "int4multirange": ["{}"], "int8multirange": ["{[1,2),[5,)}"], "nummultirange": ["{[1.0,2),[3,4]}"],
    "datemultirange": ["{[2020-01-02,)}"], "tsmultirange": ["{(,2020-01-02)}"], "tstzmultirange": ["{(,2020-01-02)}"],
    "citext": ["Ab"], "cube": [f"({THIRD},2),(3,4)", "(1)"], "hstore": ['a=>NULL, "b c"=>d'], "query_int": ["1 & (2 | !3)"], "seg": ["1.2345678 .. 2"],
    "ean13": ["978-0-393-04002-9!"], "isbn": ["0-393-04002-X"], "isbn13": ["978-0-393-04002-9"], "ismn": ["M-47678-687-4"], "ismn13": ["979-0-47678-687-4"],
    "issn": ["1436-4522"], "issn13": ["977-1436-452-00-8"], "upc": ["220356483481"], "ltree": ["a.b", ""], "lquery": ["a.*{1,2}.!b|c@"], "ltxtquery": ["a & !b*"],
    "geometry": [f"SRID=4326;POINT({THIRD} 1)", "POLYGON EMPTY", "LINESTRING ZM (0 0 1 2, 1 1 3 4)"], "geography": [f"POINT({THIRD} 1)"],
    "box2d": [f"BOX(0 0,{THIRD} 1)"], "box3d": [f"BOX3D(0 0 0,{THIRD} 1 1)"], "spheroid": ['SPHEROID["x",6378137.0000000009,298.257223563]'],
    "raster": ["0100000000555555555555D53F000000000000F0BF" + "0" * 64 + "0000000001000100"],
    "mood": ["sad", 'a "b", c'], "pair": [f'("2020-01-02 03:04+05",{THIRD})', "(,)"], "floats": [f"[0.1,{THIRD})"], "floats_multirange": [f"{{[0.1,{THIRD})}}"],
    "rule": ["(1,$.a)"], "page": ["(<a/>)"], "short": ["abc"],
}

# The text of each of these reads back as another value, which the query beside it tells apart.
MISPRINTED = {
    "jsonpath": ("(-($.a + 10)).abs() * 2", """jsonb_path_query_first('{"a": 5}', v)"""),
    "issn": ("977-1436-452-01-5", "ean13_out(v::ean13)::text"),
    "box2d": (f"BOX(0 0,{THIRD} 1)", "ST_XMax(v)"),
    "box3d": (f"BOX3D(0 0 0,{THIRD} 1 1)", "ST_XMax(v)"),
}

# PostgreSQL takes no input for these, which are the insides of its catalogs and indexes.
INTERNAL = """pg_node_tree pg_ndistinct pg_dependencies pg_mcv_list pg_brin_bloom_summary pg_brin_minmax_multi_summary gtsvector
    ghstore ltree_gist intbig_gkey box2df gidx""".split()

# The only ones that cleave check may block.
BLOCKED = """seg seg[] tsquery[] page page[] box2d box2d[] box3d box3d[] spheroid spheroid[]""".split() + [
    name + array for name in LITERALS if name.startswith("reg") or name.startswith("oid") for array in ("", "[]")]
