# Importing a level

A browser must draw a level, every node must derive the same collision triangles from it, and the log
must store it without files. The source is an export, which may be damaged or downloaded from anywhere.

## The parser

The plan was to use Debian's tinygltf 2.7.0. Four small files, loaded with its defaults, ruled it out.

| File | Result |
|---|---|
| An image whose buffer view starts far outside its buffer | Segmentation fault |
| `extras` with 100,000 nested arrays | Segmentation fault |
| `"mesh": "0"` and `"translation": [1, "2", 3]` | Success, with no mesh and a translation of one number |
| An accessor of 1,000 vectors in a view of 3 bytes | Success |

It also leaves accessors, strips and transforms to its caller. We would have had to validate the JSON
before passing it on, to save only the GLB header and the URIs. Debian 12 has no package `libcgltf-dev`.
The importer therefore uses nlohmann/json, GLM and Boost's Base64 decoder. A byte scan enforces the JSON
limits before the parser allocates anything.

## The stored form

| Option | Assessment |
|---|---|
| The export and its files, unchanged | It is not one byte string, and its URIs would reach browsers. Not built. |
| A `.glb` with an array of world-space collision triangles | The array has 72 MB at the limit, which no browser needs. Not built. |
| A repacked `.glb` with each node's resolved role | Chosen. It keeps shared meshes, and deriving 498,512 triangles from it takes 0.14 s. |

The packer resolves the naming conventions once, so a new convention cannot change a stored level. The
importer derives its triangles from the packed bytes too, so only one code path exists.

An unmarked mesh is solid, and a collision mesh replaces only the parent or sibling that it names. The
simpler rule, that any collision mesh disables all others, would remove the ground when a user adds one
invisible wall.

## Measurements

The figures are from a **busy machine**: an AMD EPYC with 32 cores and a load average of about 30. Each
is the whole command, on generated terrain with normals and texture coordinates, and boxes that share a mesh.

| File | Three runs | Peak memory |
|---|---|---|
| 498,512 triangles, 2,501 nodes | 0.29, 0.18, 0.23 s | 50 MiB |
| 1,998,128 triangles, 2,501 nodes | 0.77, 0.51, 0.67 s | 142 MiB |
| The same in a data URI | 1.96, 1.70, 2.37 s | 310 MiB |
| 2,000,000 triangles, 160,001 nodes | 7.70, 6.95, 5.63 s | 342 MiB |
| 2,098,578 triangles, refused | 0.24, 0.22, 0.23 s | 129 MiB |

A node costs about 40 µs, which was not profiled. An import parses the JSON twice.

## Comparison with other tools

Of 54 models of Khronos's glTF-Asset-Generator, 44 load. Eight of the others have only points or lines,
one requires glTF 2.1, and one an unknown extension. For all 44, three.js r188 gives the same bounds and
triangle count from the source and from the packed level, in which Khronos's validator finds no error.
Blender 3.4.1's three export formats of one textured scene give one hash.

- 18 models first seemed to differ. The comparison was wrong: three.js's `Box3` includes vertices that no triangle uses.
- The validator rejected a packed file from gltfpack. The packer had rebuilt the list of extensions from the
  document's extension objects, and `KHR_mesh_quantization` has none.
- gltfpack moves a mesh into an unnamed child, where it stayed solid beside its collision mesh. A collision
  mesh now also replaces a group.
- `gltfpack -mi` wrote a quaternion of length 0.985 for a scene with a sheared instance. The importer refuses that file.

## The command, and the queries

These are three runs of `nimbara level FILE` each, on a busy AMD EPYC machine with 32 cores. The files
have 2 km by 2 km of generated terrain, one node per building, and no textures.

| Triangles | Nodes | File | Time | Peak memory |
|---|---|---|---|---|
| 498,512 | 2,501 | `.glb`, 14 MB | 0.2 to 0.3 s | 50 MiB |
| 1,998,128 | 2,501 | `.glb`, 56 MB | 0.5 to 0.8 s | 142 MiB |
| 1,998,128 | 2,501 | `.gltf` with a data URI, 74 MB | 1.7 to 2.4 s | 310 MiB |
| 2,000,000 | 160,001 | `.glb`, 38 MB | 5.6 to 7.7 s | 342 MiB |

With `--navmesh` on two threads, one run of the first file takes 19 s and 90 MiB, and one of the second
22 s and 200 MiB. The bake uses half of the CPUs, and at most four.

These CPU times are from three runs of `build/release/bench/micro/level_benchmark` on the same busy machine. It uses the demo level with 581,120 triangles.

| Operation | CPU time |
|---|---|
| Baking the navmesh | 21 to 27 s |
| Decoding the level on a node | 0.5 to 0.6 s |
| A line of sight of 10 m | 3 to 4 µs |
| A ray of 200 m | 10 µs |
| A path of 250 m; of 1,000 m | 0.3 ms; 1.1 to 1.6 ms |
| A search that exhausts the default budget | 1.3 to 3.7 ms |
