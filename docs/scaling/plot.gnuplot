# Run `gnuplot plot.gnuplot` in this directory.
set terminal pngcairo size 1200,400 font "sans,11"
set output "plot.png"
set multiplot layout 1,3
set logscale x
set xrange [750:13000]
set xtics ("1,000" 1000, "3,000" 3000, "10,000" 10000) nomirror
unset mxtics
set ytics nomirror
set border 3
set xlabel "Players"
set key top left Left reverse
set style line 1 linecolor "#0072b2" pointtype 6 pointsize 1.4 linewidth 2
set style line 2 linecolor "#555555" dashtype 2

set title "Observer p99 of each run, ms"
set yrange [0:*]
set offsets 0, 0, graph 0.25, 0
plot "runs.dat" using 1:2 with points linestyle 1 notitle, \
  150 linestyle 2 title "Required at 10,000"

set title "Missed view updates, %"
plot "runs.dat" using 1:(100 * (1 - $3)) with points linestyle 1 notitle, \
  0.1 linestyle 2 title "Limit"

set title "Server cores per 1,000 players"
plot "runs.dat" using 1:($4 / $1 * 1000) with points linestyle 1 notitle
unset multiplot
