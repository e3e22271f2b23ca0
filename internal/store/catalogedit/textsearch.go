package catalogedit

// AlteredSearch gives the statements that repeat what has been done to the text search configurations and dictionaries of
// PostgreSQL and of extensions, which pg_dump leaves out. They go after the schema and before any rows. It needs an empty search_path.
//
// An extension's are all repeated. initdb makes the others before it installs plpgsql, and maps 19 kinds of token in each
// configuration, so a younger row or another count shows a change. ALTER cannot give a dictionary exactly a list of options.
const AlteredSearch = `
	WITH initdb (last) AS (SELECT xmin::text::bigint FROM pg_extension WHERE extname = 'plpgsql'),
	members AS (SELECT classid, objid FROM pg_depend WHERE deptype = 'e')
	SELECT concat(
		(SELECT string_agg(format(E'UPDATE pg_catalog.pg_ts_dict SET dictinitoption = %L WHERE dictname = %L AND dictnamespace = %L::pg_catalog.regnamespace;\n',
				dictinitoption, dictname, dictnamespace::regnamespace), '')
			FROM pg_ts_dict d, initdb WHERE oid < 16384 AND d.xmin::text::bigint > last OR (d.tableoid, oid) IN (TABLE members)),
		(SELECT string_agg(concat(format('ALTER TEXT SEARCH CONFIGURATION %s DROP MAPPING IF EXISTS FOR %I;', c.oid::regconfig, alias),
				(SELECT format(E'ALTER TEXT SEARCH CONFIGURATION %s ADD MAPPING FOR %I WITH %s;\n', c.oid::regconfig, alias,
					string_agg(mapdict::regdictionary::text, ', ' ORDER BY mapseqno))
				FROM pg_ts_config_map WHERE (mapcfg, maptokentype) = (c.oid, tokid) HAVING count(*) > 0)), '')
			FROM (SELECT c.* FROM pg_ts_config c, initdb WHERE (c.tableoid, c.oid) IN (TABLE members) OR c.oid < 16384 AND (
				SELECT count(*) <> 19 OR max(m.xmin::text::bigint) > last FROM pg_ts_config_map m WHERE mapcfg = c.oid) OFFSET 0) c, ts_token_type(cfgparser)))`
