BEGIN; INSERT INTO stops VALUES (1, ST_Transform(ST_SetSRID(ST_Point(900, 900), 3857), 4326)); COMMIT
SELECT ST_AsText(ST_Transform(at, 900001), 0), ST_NPoints(ST_Buffer(at::geography, 10)::geometry) FROM stops
INSERT INTO spatial_ref_sys (srid, proj4text) VALUES (900002, '+proj=utm +zone=31 +datum=WGS84')
SELECT ST_AsText(ST_Transform(at, 900002), 0) FROM stops
BEGIN; INSERT INTO spatial_ref_sys (srid, proj4text) VALUES (900003, '+proj=utm +zone=30 +datum=WGS84'); ROLLBACK
SELECT ST_AsText(ST_Transform(at, 900003), 0) FROM stops
SELECT auth_name FROM stops JOIN spatial_ref_sys ON srid = ST_SRID(at)
