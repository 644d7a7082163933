# The scaler's cost

libswscale's bicubic filter took 8.5 ms per 1080p frame for the default ladder, or 0.25 cores at 30 fps. The goal was less CPU within
0.5 dB of it.

## Options

Each scaler ran on 60 frames of three 1080p clips: upscaled camera footage, a pan over an upscaled photograph, and `testsrc2`. x264 then
encoded the result at the rendition's bitrate. The figures are CPU ms per frame, and the change of luma PSNR against the input, after
scaling back, for the three clips. One run each, on a shared machine.

| Scaler | 720p | 480p | 360p |
| --- | --- | --- | --- |
| swscale bicubic | 2.9 | 3.3 | 2.2 |
| swscale bilinear | 2.1: -0.47, -0.67, -0.54 | 1.7: -0.42, -1.17, -0.33 | 1.8: -0.34, -0.85, -0.22 |
| swscale area | 2.0: -0.12, -0.22, -0.07 | 1.2: -0.15, -0.57, 0.00 | **1.1: -0.07, -0.27, +0.01** |
| libyuv bilinear | **1.8: -0.12, -0.38, -0.12** | **0.9: 0.00, -0.21, -0.48** | 0.3: +0.08, +0.12, -1.40 |
| libyuv box | The same as bilinear | 1.8: -1.70, -2.87, -1.36 | 0.9: -0.42, -0.14, -0.15 |
| libyuv, halved and then bilinear | | 0.9: -0.50, -1.35, -0.14 | 0.6: -0.22, -0.66, -0.04 |

Wrong guess: that libyuv's box filter, its best by name, would do. Its boxes have whole pixels, so at a ratio of 2.25 they are misplaced.
Its bilinear filter samples single pixels at a ratio of 3, and aliases on sharp edges. Halving first blurs, which also speaks against a
cascade from one rendition to the next.

Chosen: libyuv bilinear below a ratio of 2.5, and swscale area from there. Enlarging and format conversion stay bicubic. That is 3.8 ms.

## Result

`vmesh-media transcode` on the three clips joined (6 s, 6 Mbit/s), old and new alternately, three runs each:

| | Cores for the ladder | Luma PSNR at 720p, 480p, 360p | kbit/s |
| --- | --- | --- | --- |
| 0.2.0 | 1.60, 1.57, 1.57 | 40.47, 37.74, 35.53 | 2,805, 1,274, 644 |
| New | 1.36, 1.40, 1.41 | 40.29, 37.51, 35.43 | 2,834, 1,511, 667 |

The rate control does not settle within three unlike segments, and the sharper 480p picture costs more bits at the same rate factor.
What remains above one ffmpeg process is mostly the second and third decoder.
