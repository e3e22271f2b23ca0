package pgdump

// AlteredSearchSQL gives the statements that repeat what has been done to PostgreSQL's own text search configurations and
// dictionaries, which pg_dump leaves out. They go after the schema and before any rows. It needs an empty search_path.
//
// initdb makes those objects before it installs plpgsql, so a row that is younger has been altered.
const AlteredSearchSQL = `
	WITH initdb (last) AS (SELECT xmin::text::bigint FROM pg_extension WHERE extname = 'plpgsql')
	SELECT concat(
		(SELECT string_agg(concat(format('ALTER TEXT SEARCH DICTIONARY %s (stopwords);', oid::regdictionary),
				'ALTER TEXT SEARCH DICTIONARY ' || oid::regdictionary || ' (' || dictinitoption || E');\n'), '')
			FROM pg_ts_dict d, initdb WHERE oid < 16384 AND d.xmin::text::bigint > last),
		(SELECT string_agg(concat(format('ALTER TEXT SEARCH CONFIGURATION %s DROP MAPPING IF EXISTS FOR %I;', c.oid::regconfig, alias),
				(SELECT format(E'ALTER TEXT SEARCH CONFIGURATION %s ADD MAPPING FOR %I WITH %s;\n', c.oid::regconfig, alias,
					string_agg(mapdict::regdictionary::text, ', ' ORDER BY mapseqno))
				FROM pg_ts_config_map WHERE (mapcfg, maptokentype) = (c.oid, tokid) HAVING count(*) > 0)), '')
			FROM pg_ts_config c, ts_token_type(cfgparser), initdb
			WHERE c.oid < 16384 AND EXISTS (SELECT FROM pg_ts_config_map m WHERE mapcfg = c.oid AND m.xmin::text::bigint > last)))`
